package main

import "fogsum.example/fogsum/cmd/internal/authoritycmd"

func init() { rootCommand.AddCommand(authoritycmd.NewCommand("authority")) }
