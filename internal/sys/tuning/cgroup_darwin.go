package tuning

import "context"

// ShareCgroup does nothing, since macOS has no cgroups.
func ShareCgroup(context.Context, func(share int64)) {}
