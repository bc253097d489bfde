# Following a fix
