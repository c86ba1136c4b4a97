// Package operationstest runs the commands of docs/operations.md, as a new user
// would, against real processes, and checks every total that they produce.
package operationstest
