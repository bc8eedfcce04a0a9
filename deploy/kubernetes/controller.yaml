apiVersion: apps/v1
kind: Deployment
metadata: {name: septet-controller}
spec:
  replicas: 2
  selector: {matchLabels: {app.kubernetes.io/name: septet-controller}}
  template:
    metadata:
      labels: {app.kubernetes.io/name: septet-controller}
    spec:
      serviceAccountName: septet-controller
      # The node of this pod can read the host key, and so get every identity of the grant. No kubelet can give itself this label.
      nodeSelector: {node-restriction.kubernetes.io/septet-trusted: "true"}
      topologySpreadConstraints:
        - topologyKey: kubernetes.io/hostname
          maxSkew: 1
          whenUnsatisfiable: DoNotSchedule
          nodeTaintsPolicy: Honor
          # A rolling update would otherwise count the old pods, and could put both new ones on one node.
          matchLabelKeys: [pod-template-hash]
          labelSelector: {matchLabels: {app.kubernetes.io/name: septet-controller}}
      initContainers:
        - name: join
          args: [join, --secret=septet-controller, --name=$(CLUSTER), --datacenter=$(DATACENTER)]
      containers:
        - name: septet
          args: [controller]
          ports: [{name: http, containerPort: 7755}]
          resources:
            requests: {cpu: 500m, memory: 300Mi}
---
# It serves /crl.pem.
apiVersion: v1
kind: Service
metadata: {name: septet-controller}
spec:
  selector: {app.kubernetes.io/name: septet-controller}
  ports: [{name: http, port: 80, targetPort: http}]
---
# The controller fills it, and a new pod takes from it the CRL of an RSA root that cannot sign.
apiVersion: v1
kind: ConfigMap
metadata: {name: septet-trust-rsa}
---
# The leader keeps each namespace's count of unexpired certificates in it.
apiVersion: v1
kind: ConfigMap
metadata: {name: septet-shares}
---
apiVersion: policy/v1
kind: PodDisruptionBudget
metadata: {name: septet-controller}
spec:
  maxUnavailable: 1
  unhealthyPodEvictionPolicy: AlwaysAllow
  selector: {matchLabels: {app.kubernetes.io/name: septet-controller}}
