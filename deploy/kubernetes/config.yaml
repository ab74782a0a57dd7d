# Settings for every stage and gateway. Any flag can be set here as BATON_FLAG_NAME.
apiVersion: v1
kind: ConfigMap
metadata:
  name: baton
data:
  BATON_KEY: /etc/baton/key
  BATON_DIRECTORY: baton-directory-0.baton-directory:2379,baton-directory-1.baton-directory:2379,baton-directory-2.baton-directory:2379
  BATON_LISTEN: 0.0.0.0:7000
  BATON_MODEL: fake
  # stages.yaml and examples/autoscaling.yaml have one entry for each stage.
  BATON_STAGES: "4"
