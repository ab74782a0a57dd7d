//go:build !linux

package external

func (*conn) processes() []int { return []int{} }

func activityOf([]int) activity { return activity{working: true} }
