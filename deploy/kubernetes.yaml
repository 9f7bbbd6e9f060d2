# Three servers with mutual TLS. docs/installation.md has the steps.
apiVersion: v1
kind: ConfigMap
metadata:
  name: lockstep
data:
  # lockstep-pod adds the node id, the zone, the addresses and the credential.
  node.properties: |
    data-directory=/var/lib/lockstep/data
---
apiVersion: v1
kind: Service
metadata:
  name: lockstep
spec:
  clusterIP: None
  # A server is ready only once its peers reach it by its name.
  publishNotReadyAddresses: true
  selector: {app: lockstep}
  ports:
    - {name: lockstep, port: 7400}
    - {name: https, port: 7450}
---
apiVersion: policy/v1
kind: PodDisruptionBudget
metadata:
  name: lockstep
spec:
  maxUnavailable: 1
  selector:
    matchLabels: {app: lockstep}
---
apiVersion: apps/v1
kind: StatefulSet
metadata:
  name: lockstep
spec:
  serviceName: lockstep
  replicas: 3
  # No server is ready alone.
  podManagementPolicy: Parallel
  # A rolling update of parallel pods would delete one while another is down. Evict them instead.
  updateStrategy: {type: OnDelete}
  selector:
    matchLabels: {app: lockstep}
  template:
    metadata:
      labels: {app: lockstep}
    spec:
      enableServiceLinks: false
      automountServiceAccountToken: false
      securityContext:
        runAsNonRoot: true
        fsGroup: 7400
        fsGroupChangePolicy: OnRootMismatch
        seccompProfile: {type: RuntimeDefault}
      topologySpreadConstraints:
        - topologyKey: topology.kubernetes.io/zone
          maxSkew: 1
          whenUnsatisfiable: ScheduleAnyway
          labelSelector:
            matchLabels: {app: lockstep}
      affinity:
        podAntiAffinity:
          requiredDuringSchedulingIgnoredDuringExecution:
            - topologyKey: kubernetes.io/hostname
              labelSelector:
                matchLabels: {app: lockstep}
      containers:
        - name: server
          image: lockstep:0.5.0
          command: [lockstep-pod, server]
          env:
            - name: POD_NAME
              valueFrom:
                fieldRef: {fieldPath: metadata.name}
            - name: POD_IP
              valueFrom:
                fieldRef: {fieldPath: status.podIP}
            # Without this label on the pod, each server is a zone of its own.
            - name: POD_ZONE
              valueFrom:
                fieldRef: {fieldPath: "metadata.labels['topology.kubernetes.io/zone']"}
          ports:
            - {name: lockstep, containerPort: 7400}
            - {name: https, containerPort: 7450}
          # No CPU limit: a throttled server counts as slow, and hands its shards over.
          resources:
            requests: {cpu: "4", memory: 8Gi}
            limits: {memory: 8Gi}
          startupProbe:
            exec: {command: [lockstep-pod, livez]}
            periodSeconds: 2
            timeoutSeconds: 10
            failureThreshold: 150
          livenessProbe:
            exec: {command: [lockstep-pod, livez]}
            periodSeconds: 10
            timeoutSeconds: 10
          readinessProbe:
            exec: {command: [lockstep-pod, readyz]}
            periodSeconds: 5
            timeoutSeconds: 10
          securityContext:
            allowPrivilegeEscalation: false
            readOnlyRootFilesystem: true
            capabilities: {drop: [ALL]}
          volumeMounts:
            - {name: data, mountPath: /var/lib/lockstep}
            - {name: configuration, mountPath: /etc/lockstep, readOnly: true}
            - {name: temporary, mountPath: /tmp}
      volumes:
        - name: configuration
          projected:
            defaultMode: 0440
            sources:
              - configMap: {name: lockstep}
              - secret: {name: lockstep-nodes}
        - name: temporary
          emptyDir: {}
  volumeClaimTemplates:
    - metadata:
        name: data
      spec:
        accessModes: [ReadWriteOnce]
        resources:
          requests: {storage: 50Gi}
---
# Creates the cluster, and changes nothing if it exists. Clients in other namespaces need the full
# names here, such as lockstep-0.lockstep.NAMESPACE.svc.
apiVersion: batch/v1
kind: Job
metadata:
  name: lockstep-init
spec:
  backoffLimit: 20
  template:
    spec:
      restartPolicy: OnFailure
      automountServiceAccountToken: false
      securityContext:
        runAsNonRoot: true
        fsGroup: 7400
        seccompProfile: {type: RuntimeDefault}
      containers:
        - name: init
          image: lockstep:0.5.0
          args:
            - init
            - --servers=lockstep-0.lockstep:7400,lockstep-1.lockstep:7400,lockstep-2.lockstep:7400
            - --tls=/etc/lockstep/administrator-init.pem
          securityContext:
            allowPrivilegeEscalation: false
            capabilities: {drop: [ALL]}
          volumeMounts:
            - {name: credential, mountPath: /etc/lockstep, readOnly: true}
      volumes:
        - name: credential
          secret: {secretName: lockstep-administrator, defaultMode: 0440}
