module fernhollow.example/baton/bench/carriers

go 1.26.8

require (
	fernhollow.example/baton v0.0.0
	github.com/hashicorp/yamux v0.1.2
	github.com/xtaci/smux v1.5.58
)

require golang.org/x/sys v0.51.0 // indirect

replace fernhollow.example/baton => ../..
