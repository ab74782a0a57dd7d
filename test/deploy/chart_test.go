package deploy

import (
	"fmt"
	"os"
	"os/exec"
	"reflect"
	"slices"
	"strings"
	"sync"
	"testing"

	monitoring "github.com/prometheus-operator/prometheus-operator/pkg/apis/monitoring/v1"
	apps "k8s.io/api/apps/v1"
	core "k8s.io/api/core/v1"
	"sigs.k8s.io/yaml"
)

const (
	chart         = shipped + "/kubernetes"
	exampleValues = chart + "/examples/values.yaml"
)

// render returns the chart's manifests for a release called baton.
func render(args ...string) (string, error) {
	var complaint strings.Builder
	command := exec.Command("helm", append([]string{"template", "baton", chart}, args...)...)
	command.Stderr = &complaint
	output, err := command.Output()
	if err != nil {
		return "", fmt.Errorf("%w: %s", err, &complaint)
	}
	return string(output), nil
}

var fullChart = sync.OnceValue(func() string { return must(render("-f", exampleValues)) })

func sidecar() string {
	return "\n---\n" + string(must(os.ReadFile(chart+"/examples/proxy-sidecar.yaml")))
}

func TestAMistypedValueGetsAnErrorThatNamesIt(t *testing.T) {
	for mistake, complaint := range map[string]string{
		"imgae=baton":                       "imgae",
		"stage.replica=2":                   "replica",
		"stage.replicas=three":              "/stage/replicas",
		"stage.resources.limits.memory=6GB": "6GB",
		"stage.resources.limits.memroy=6Gi": "memroy",
		"stage.pod.nodeselector.pool=a":     "nodeselector",
		"gateway.flags.listen=0.0.0.0:0":    "remove listen from the flags",
		"models.fake.gateway.enabled=true":  "enabled",
		"models.fake.stages=0":              "/models/fake/stages",
		"models.Llama_3.stages=2":           "Llama_3",
		"models.llama.image=llama":          "stages",
		"models.llama.stages=2":             "service.model to one of: fake, llama",
		"service.model=faek":                "service.model to one of: fake",
		"directory.replicas=2":              "/directory/replicas",
		"monitoring.enabled=yes":            "/monitoring/enabled",
	} {
		if _, err := render("--set", "models.fake.stages=4", "--set", mistake); err == nil || !strings.Contains(err.Error(), complaint) {
			t.Errorf("%s gives %v", mistake, err)
		}
	}
	if _, err := render(); err == nil || !strings.Contains(err.Error(), "models is empty") {
		t.Errorf("no model gives %v", err)
	}
}

func TestAModelsValuesOverrideTheCommonOnesAndReachNoOtherModel(t *testing.T) {
	text := must(render("--set", "service.model=fake", "--set-json", `stage={"replicas": 5, "flags": {"work": 1000000, "tls": true}}`,
		"--set-json", `models={
			"big": {"stages": 11, "image": "other", "engine": "run 'a: b'", "flags": {"tls": false}, "stage": {"replicas": 2, "flags": {"work": 0}}},
			"fake": {"stages": 1}}`))
	got := map[string]string{}
	for _, object := range must(decode(text)) {
		if deployment, is := object.(*apps.Deployment); is {
			container := deployment.Spec.Template.Spec.Containers[0]
			given := container.Args[slices.Index(container.Args, "--drain-timeout=900s")+1:]
			got[deployment.Name] = fmt.Sprintf("%d of %s %s %s", *deployment.Spec.Replicas, container.Image, container.Args[1:3], given)
		}
	}
	for name, want := range map[string]string{
		"baton-big-gateway":  "3 of other [--stages=11 --http=0.0.0.0:8080] [--engine=run 'a: b' --tls=false]",
		"baton-big-stage-10": "2 of other [--stage=10 --stages=11] [--engine=run 'a: b' --tls=false --work=0]",
		"baton-fake-gateway": "3 of baton [--stages=1 --http=0.0.0.0:8080] [--model=fake]",
		"baton-fake-stage-0": "5 of baton [--stage=0 --stages=1] [--model=fake --tls=true --work=1000000]",
	} {
		if got[name] != want {
			t.Errorf("%s has %s, want %s", name, got[name], want)
		}
	}
	if len(got) != 14 {
		t.Errorf("want twelve stages and two gateways, got %v", got)
	}
}

func TestTheChartCarriesTheAlertsAndTheDashboardUnchanged(t *testing.T) {
	var alerts, carriedAlerts monitoring.PrometheusRuleSpec
	var carriedDashboard string
	var jobs []string
	check(yaml.UnmarshalStrict(must(os.ReadFile(shipped+"/alerts.yml")), &alerts))
	for _, object := range readManifests(t).objects {
		switch object := object.(type) {
		case *monitoring.PrometheusRule:
			carriedAlerts.Groups = append(carriedAlerts.Groups, object.Spec.Groups...)
		case *core.ConfigMap:
			carriedDashboard += object.Data["baton.json"]
		case *monitoring.PodMonitor:
			jobs = append(jobs, *object.Spec.PodMetricsEndpoints[0].RelabelConfigs[0].Replacement)
		}
	}
	if !reflect.DeepEqual(carriedAlerts, alerts) {
		t.Errorf("the chart has other alerts: %v", carriedAlerts)
	}
	if carriedDashboard != string(must(os.ReadFile(chart+"/dashboard.json"))) {
		t.Errorf("the chart has another dashboard: %s", carriedDashboard)
	}
	for job := range newSite(t).scrapeTargets() {
		if !slices.Contains(jobs, job) {
			t.Errorf("the chart has the jobs %v, and not %s", jobs, job)
		}
	}
}
