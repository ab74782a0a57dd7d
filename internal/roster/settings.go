package roster

import "strings"

// maxShownSettings keeps records small, since every gateway holds every stage's.
const maxShownSettings = 256

// ShownSettings returns what a record says of a model's Settings.
func ShownSettings(settings string) string {
	return strings.ToValidUTF8(settings[:min(len(settings), maxShownSettings)], "")
}
