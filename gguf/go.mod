// This module needs cgo and llama.cpp, which baton itself does not. Its dependencies are baton's: see go.work.
module fernhollow.example/baton/gguf

go 1.26.8
