package load

import (
	"strings"
	"testing"
	"time"

	"fernhollow.example/baton/client"
)

func TestAWrongURLBesideARightOneIsReported(t *testing.T) {
	const wrong = "http://127.0.0.1:1"
	nobody, err := client.New(client.Config{URLs: []string{wrong}, Patience: 100 * time.Millisecond})
	if err != nil {
		t.Fatal(err)
	}
	defer nobody.Close()
	config := configFor(t, testKey, honest)
	config.Gateways = map[string]*client.Client{"right": config.Client, wrong: nobody}
	if _, err := Run(t.Context(), config); err == nil || !strings.HasPrefix(err.Error(), wrong) {
		t.Errorf("got %v", err)
	}
}
