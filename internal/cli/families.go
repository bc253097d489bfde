package cli

// app has what every command may use: the connection, times, spans, output and questions. What only one family of commands needs is on a type of its own.

// repairCommands are rewind, undo, fix and the live restore, with their previews and records.
type repairCommands struct{ *app }

func (a *app) repairs() repairCommands { return repairCommands{a} }

// adminCommands run the cluster: its founding, nodes, clocks, users, settings and recovery.
type adminCommands struct{ *app }

func (a *app) admin() adminCommands { return adminCommands{a} }
