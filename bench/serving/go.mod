module serving

go 1.26.0

require referee v0.0.0

require golang.org/x/sys v0.51.0

replace referee => ../referee
