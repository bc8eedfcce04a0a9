# Each pod keeps its name, and so its host key, when it is replaced.
apiVersion: apps/v1
kind: StatefulSet
metadata: {name: septet-agent}
spec:
  replicas: 2
  podManagementPolicy: Parallel
  serviceName: septet-agent
  selector: {matchLabels: {app.kubernetes.io/name: septet-agent}}
  template:
    metadata:
      labels: {app.kubernetes.io/name: septet-agent}
    spec:
      serviceAccountName: septet-agent
      # CoreDNS cannot verify an agent's answers.
      nodeSelector: {node-restriction.kubernetes.io/septet-trusted: "true"}
      topologySpreadConstraints:
        - topologyKey: kubernetes.io/hostname
          maxSkew: 1
          whenUnsatisfiable: DoNotSchedule
          nodeTaintsPolicy: Honor
          labelSelector: {matchLabels: {app.kubernetes.io/name: septet-agent}}
      initContainers:
        - name: join
          args: [join, --secret=septet-agent, --name=$(CLUSTER)-$(POD_NAME), --datacenter=$(DATACENTER)]
      containers:
        - name: septet
          command: [septet, agent]
          ports: [{name: http, containerPort: 7754}]
          resources:
            requests: {cpu: 100m, memory: 128Mi}
---
apiVersion: v1
kind: Service
metadata: {name: septet-agent}
spec:
  selector: {app.kubernetes.io/name: septet-agent}
  ports:
    - {name: dns, port: 53, targetPort: 7753, protocol: UDP}
    - {name: dns-tcp, port: 53, targetPort: 7753}
---
apiVersion: policy/v1
kind: PodDisruptionBudget
metadata: {name: septet-agent}
spec:
  maxUnavailable: 1
  unhealthyPodEvictionPolicy: AlwaysAllow
  selector: {matchLabels: {app.kubernetes.io/name: septet-agent}}
---
apiVersion: v1
kind: ServiceAccount
metadata: {name: septet-agent}
---
apiVersion: rbac.authorization.k8s.io/v1
kind: Role
metadata: {name: septet-agent}
rules:
  # The token and the host keys.
  - {apiGroups: [""], resources: [secrets], resourceNames: [septet-agent], verbs: [get, update]}
---
apiVersion: rbac.authorization.k8s.io/v1
kind: RoleBinding
metadata: {name: septet-agent}
roleRef: {apiGroup: rbac.authorization.k8s.io, kind: Role, name: septet-agent}
subjects: [{kind: ServiceAccount, name: septet-agent}]
