package rpc

// AddressBackupLength is the number of slots in an AddressBackup, except in the last of a roster.
const AddressBackupLength = 128
