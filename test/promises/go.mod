module promises

go 1.26
