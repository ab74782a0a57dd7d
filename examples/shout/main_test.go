package main

func Example() {
	main()
	// Output:
	// ONE from the primary
	// TWO from the primary
	// THREE from the spare
	// FOUR from the spare
}
