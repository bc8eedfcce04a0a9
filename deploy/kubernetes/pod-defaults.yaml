# What the pods of the controller, the agents and the relays have in common. Each sets its own arguments of join.
apiVersion: apps/v1
kind: Deployment
metadata: {name: any}
spec:
  template:
    spec:
      priorityClassName: system-cluster-critical
      enableServiceLinks: false
      # CoreDNS forwards to the agents, so these pods use the node's resolver for the replicas' host names.
      dnsPolicy: Default
      securityContext:
        runAsNonRoot: true
        seccompProfile: {type: RuntimeDefault}
      initContainers:
        - name: join
          image: septet
          env:
            - name: CLUSTER
              valueFrom: {configMapKeyRef: {name: septet, key: cluster}}
            - name: DATACENTER
              valueFrom: {configMapKeyRef: {name: septet, key: datacenter}}
            - name: POD_NAME
              valueFrom: {fieldRef: {fieldPath: metadata.name}}
          resources:
            requests: {cpu: 10m, memory: 32Mi}
          terminationMessagePolicy: FallbackToLogsOnError
          securityContext: &unprivileged
            allowPrivilegeEscalation: false
            readOnlyRootFilesystem: true
            capabilities: {drop: [ALL]}
          volumeMounts: &mounts
            - {name: host, mountPath: /etc/septet}
      containers:
        - name: septet
          image: septet
          livenessProbe:
            httpGet: {path: /livez, port: http}
            timeoutSeconds: 10
            failureThreshold: 6
          readinessProbe:
            httpGet: {path: /readyz, port: http}
            periodSeconds: 2
            timeoutSeconds: 5
          terminationMessagePolicy: FallbackToLogsOnError
          securityContext: *unprivileged
          volumeMounts: *mounts
      volumes:
        # The host key is never written to the node's disk.
        - name: host
          emptyDir: {medium: Memory}
