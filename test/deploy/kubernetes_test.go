package deploy

import (
	"maps"
	"os/exec"
	"slices"
	"strings"
	"testing"

	monitoring "github.com/prometheus-operator/prometheus-operator/pkg/apis/monitoring/v1"
	apps "k8s.io/api/apps/v1"
	autoscaling "k8s.io/api/autoscaling/v2"
	batch "k8s.io/api/batch/v1"
	core "k8s.io/api/core/v1"
	policy "k8s.io/api/policy/v1"
	"k8s.io/apimachinery/pkg/labels"
	"k8s.io/apimachinery/pkg/runtime"
	"k8s.io/apimachinery/pkg/runtime/serializer"
)

// decode reads a manifest into Kubernetes' own types, and refuses any field that they lack.
func decode(text string) ([]runtime.Object, error) {
	scheme := runtime.NewScheme()
	groups := runtime.NewSchemeBuilder(core.AddToScheme, apps.AddToScheme, batch.AddToScheme, policy.AddToScheme, autoscaling.AddToScheme, monitoring.AddToScheme)
	check(groups.AddToScheme(scheme))
	decoder := serializer.NewCodecFactory(scheme, serializer.EnableStrict).UniversalDeserializer()

	var objects []runtime.Object
	for document := range strings.SplitSeq(text, "\n---\n") {
		object, _, err := decoder.Decode([]byte(document), nil, nil)
		if err != nil {
			return nil, err
		}
		objects = append(objects, object)
	}
	return objects, nil
}

// manifests is what the chart gives for examples/values.yaml, and the sidecar's example.
type manifests struct {
	objects []runtime.Object
	pods    map[string]core.PodTemplateSpec // by the name of their owner
}

func readManifests(t *testing.T) manifests {
	t.Helper()
	m := manifests{pods: map[string]core.PodTemplateSpec{}}
	var err error
	if m.objects, err = decode(fullChart() + sidecar()); err != nil {
		t.Fatal(err)
	}
	for _, object := range m.objects {
		switch object := object.(type) {
		case *apps.Deployment:
			m.pods[object.Name] = object.Spec.Template
		case *apps.StatefulSet:
			m.pods[object.Name] = object.Spec.Template
		}
	}
	if len(m.pods) != 11 {
		t.Fatalf("want members, two models' gateways, six stages, proxies and an application, got %v", slices.Collect(maps.Keys(m.pods)))
	}
	return m
}

func TestTheSchemaCheckRefusesAMistake(t *testing.T) {
	for right, wrong := range map[string]string{"livenessProbe": "livenessprobe", "replicas: 3": "replicas: three", "apps/v1": "apps/v0"} {
		if _, err := decode(strings.Replace(fullChart(), right, wrong, 1)); err == nil {
			t.Errorf("%q passed", wrong)
		}
	}
}

func TestEverySelectorFindsItsPods(t *testing.T) {
	m := readManifests(t)
	all := slices.Collect(maps.Keys(m.pods))
	expect := func(owner string, selector map[string]string, among ...string) {
		matches := func(name string) bool {
			return labels.SelectorFromSet(selector).Matches(labels.Set(m.pods[name].Labels))
		}
		if !slices.ContainsFunc(among, matches) {
			t.Errorf("%s selects no pod with %v", owner, selector)
		}
	}
	for _, object := range m.objects {
		switch object := object.(type) {
		case *apps.Deployment:
			expect(object.Name, object.Spec.Selector.MatchLabels, object.Name)
		case *apps.StatefulSet:
			expect(object.Name, object.Spec.Selector.MatchLabels, object.Name)
		case *core.Service:
			expect(object.Name, object.Spec.Selector, all...)
		case *policy.PodDisruptionBudget:
			expect(object.Name, object.Spec.Selector.MatchLabels, all...)
		case *monitoring.PodMonitor:
			expect(object.Name, object.Spec.Selector.MatchLabels, all...)
		case *autoscaling.HorizontalPodAutoscaler:
			expect(object.Name, map[string]string{"app": "baton-stage"}, object.Spec.ScaleTargetRef.Name)
		}
	}
}

func TestContainersUseOnlyFlagsAndVariablesThatBatonHas(t *testing.T) {
	m := readManifests(t)
	for owner, pod := range m.pods {
		containers := slices.Concat(pod.Spec.InitContainers, pod.Spec.Containers)
		container := containers[slices.IndexFunc(containers, func(c core.Container) bool { return c.Name == "baton" })]
		help := string(must(exec.Command(program, container.Args[0], "--help").Output()))
		var used []string
		for _, argument := range container.Args {
			if flag, _, hasValue := strings.Cut(argument, "="); hasValue {
				used = append(used, flag+"=")
			}
		}
		for _, variable := range container.Env {
			used = append(used, "($"+variable.Name+")")
		}
		for _, setting := range used {
			if !strings.Contains(help, setting) {
				t.Errorf("%s: baton %s has no %s", owner, container.Args[0], setting)
			}
		}
	}
}

func TestPodsMayStartSlowlyAskForTheirDiskAndStaySpreadInARollout(t *testing.T) {
	for owner, pod := range readManifests(t).pods {
		if !strings.HasPrefix(owner, "baton-") {
			continue
		}
		container := pod.Spec.Containers[0]
		if probe := container.StartupProbe; probe == nil || probe.PeriodSeconds*probe.FailureThreshold < 300 {
			t.Errorf("%s has less than 5 minutes to start", owner)
		}
		onNodesDisk := slices.ContainsFunc(pod.Spec.Volumes, func(v core.Volume) bool { return v.EmptyDir != nil })
		if onNodesDisk && container.Resources.Requests.StorageEphemeral().IsZero() {
			t.Errorf("%s uses its node's disk, and requests none", owner)
		}
		for _, spread := range pod.Spec.TopologySpreadConstraints {
			if !slices.Contains(spread.MatchLabelKeys, apps.DefaultDeploymentUniqueLabelKey) {
				t.Errorf("the spread of %s counts the pods that a rollout is about to remove", owner)
			}
		}
	}
}

// A gateway lets requests with log-probabilities hold a quarter of its limit, or with none of its node.
func TestAGatewayRequestsTheMemoryThatItGivesOut(t *testing.T) {
	resources := readManifests(t).pods["baton-fake-gateway"].Spec.Containers[0].Resources
	if limit := resources.Limits.Memory(); limit.IsZero() || limit.Value() > 2*resources.Requests.Memory().Value() {
		t.Errorf("it requests %v, and its limit is %v", resources.Requests.Memory(), limit)
	}
}

func TestOnlyAnInstallConfirmsAFirstStart(t *testing.T) {
	var hooks []string
	for _, object := range readManifests(t).objects {
		if job, is := object.(*batch.Job); is && slices.Contains(job.Spec.Template.Spec.Containers[0].Args, "--first-start") {
			hooks = append(hooks, job.Annotations["helm.sh/hook"])
		}
	}
	if !slices.Equal(hooks, []string{"post-install"}) || strings.Contains(fullChart(), "new-cluster") {
		t.Errorf("the word is given at %q, or stays in a pod", hooks)
	}
}

// A cordoned gateway is not ready. A stage or member that is not ready may still have state.
func TestOnlyGatewaysMayAlwaysBeEvictedWhileUnready(t *testing.T) {
	for _, object := range readManifests(t).objects {
		if budget, ok := object.(*policy.PodDisruptionBudget); ok {
			rule := budget.Spec.UnhealthyPodEvictionPolicy
			if evicted := rule != nil && *rule == policy.AlwaysAllow; evicted != strings.HasSuffix(budget.Name, "gateway") {
				t.Errorf("%s: its unready pods may always be evicted: %t", budget.Name, evicted)
			}
		}
	}
}
