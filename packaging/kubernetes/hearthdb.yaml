# One region in the namespace "hearthdb". docs/operations/containers.md has the steps, and creates the two secrets.
# There is no liveness probe: a restarted replica does not count toward a majority until it has caught up.
apiVersion: v1
kind: ConfigMap
metadata:
  name: hearthdb
data:
  hearthdb.toml: |
    cluster_id = "pulsewell"
    secret_file = "cluster.secret"
    root_password_file = "root.password"
    catalog_nodes = [
        { name = "catalog-0", region = "us-east", address = "catalog-0.nodes.hearthdb.svc:7100" },
        { name = "catalog-1", region = "us-east", address = "catalog-1.nodes.hearthdb.svc:7100" },
        { name = "catalog-2", region = "us-east", address = "catalog-2.nodes.hearthdb.svc:7100" },
    ]

    [[regions]]
    name = "us-east"
    stores = [
        { name = "store-0", address = "store-0.nodes.hearthdb.svc:7100" },
        { name = "store-1", address = "store-1.nodes.hearthdb.svc:7100" },
        { name = "store-2", address = "store-2.nodes.hearthdb.svc:7100" },
    ]

    [tls]
    ca_file = "ca.pem"
    certificate_file = "node.crt"
    key_file = "node.key"
---
apiVersion: v1
kind: Service
metadata:
  name: nodes
spec:
  clusterIP: None
  # Nodes must resolve each other to become ready.
  publishNotReadyAddresses: true
  selector: { app: hearthdb }
  ports:
    - { name: metrics, port: 7101 }
---
apiVersion: apps/v1
kind: StatefulSet
metadata:
  name: catalog
spec:
  serviceName: nodes
  replicas: 3
  # No node is ready before its peers run. Updates still replace one pod at a time, and wait for its readiness.
  podManagementPolicy: Parallel
  selector:
    matchLabels: { app: hearthdb, role: catalog }
  template:
    metadata:
      labels: { app: hearthdb, role: catalog }
    spec:
      automountServiceAccountToken: false
      securityContext: { runAsNonRoot: true, fsGroup: 10001, fsGroupChangePolicy: OnRootMismatch }
      topologySpreadConstraints:
        - maxSkew: 1
          topologyKey: topology.kubernetes.io/zone
          whenUnsatisfiable: DoNotSchedule
          labelSelector:
            matchLabels: { app: hearthdb, role: catalog }
      containers:
        - name: hearthdb
          image: hearthdb
          args:
            - catalog
            - --config=/etc/hearthdb/hearthdb.toml
            - --name=$(POD_NAME)
            - --data-dir=/var/lib/hearthdb/data
            - --metrics-listen=0.0.0.0:7101
            - --listen=0.0.0.0:7100
          env:
            - name: POD_NAME
              valueFrom: { fieldRef: { fieldPath: metadata.name } }
          ports:
            - { name: metrics, containerPort: 7101 }
          readinessProbe:
            httpGet: { path: /ready, port: metrics, scheme: HTTPS }
            periodSeconds: 2
            timeoutSeconds: 5
          resources:
            requests: { cpu: "1", memory: 4Gi }
            limits: { memory: 4Gi }
          securityContext: { allowPrivilegeEscalation: false, readOnlyRootFilesystem: true }
          volumeMounts:
            - { name: config, mountPath: /etc/hearthdb, readOnly: true }
            - { name: data, mountPath: /var/lib/hearthdb }
      volumes:
        - name: config
          projected:
            defaultMode: 0440
            sources:
              - configMap: { name: hearthdb }
              - secret: { name: hearthdb }
              - secret: { name: hearthdb-root }
  volumeClaimTemplates:
    - metadata:
        name: data
      spec:
        accessModes: [ReadWriteOnce]
        resources:
          requests: { storage: 50Gi }
---
apiVersion: policy/v1
kind: PodDisruptionBudget
metadata:
  name: catalog
spec:
  maxUnavailable: 1
  selector:
    matchLabels: { app: hearthdb, role: catalog }
---
apiVersion: apps/v1
kind: StatefulSet
metadata:
  name: store
spec:
  serviceName: nodes
  replicas: 3
  # No node is ready before its peers run. Updates still replace one pod at a time, and wait for its readiness.
  podManagementPolicy: Parallel
  selector:
    matchLabels: { app: hearthdb, role: store }
  template:
    metadata:
      labels: { app: hearthdb, role: store }
    spec:
      automountServiceAccountToken: false
      securityContext: { runAsNonRoot: true, fsGroup: 10001, fsGroupChangePolicy: OnRootMismatch }
      topologySpreadConstraints:
        - maxSkew: 1
          topologyKey: topology.kubernetes.io/zone
          whenUnsatisfiable: DoNotSchedule
          labelSelector:
            matchLabels: { app: hearthdb, role: store }
      containers:
        - name: hearthdb
          image: hearthdb
          args:
            - store
            - --config=/etc/hearthdb/hearthdb.toml
            - --name=$(POD_NAME)
            - --data-dir=/var/lib/hearthdb/data
            - --metrics-listen=0.0.0.0:7101
            - --listen=0.0.0.0:7100
            - --threads=4
          env:
            - name: POD_NAME
              valueFrom: { fieldRef: { fieldPath: metadata.name } }
          ports:
            - { name: metrics, containerPort: 7101 }
          readinessProbe:
            httpGet: { path: /ready, port: metrics, scheme: HTTPS }
            periodSeconds: 2
            timeoutSeconds: 5
          resources:
            requests: { cpu: "4", memory: 16Gi }
            limits: { memory: 16Gi }
          securityContext: { allowPrivilegeEscalation: false, readOnlyRootFilesystem: true }
          volumeMounts:
            - { name: config, mountPath: /etc/hearthdb, readOnly: true }
            - { name: data, mountPath: /var/lib/hearthdb }
      volumes:
        - name: config
          projected:
            defaultMode: 0440
            sources:
              - configMap: { name: hearthdb }
              - secret: { name: hearthdb }
  volumeClaimTemplates:
    - metadata:
        name: data
      spec:
        accessModes: [ReadWriteOnce]
        resources:
          requests: { storage: 500Gi }
---
apiVersion: policy/v1
kind: PodDisruptionBudget
metadata:
  name: store
spec:
  maxUnavailable: 1
  selector:
    matchLabels: { app: hearthdb, role: store }
---
apiVersion: apps/v1
kind: StatefulSet
metadata:
  name: front
spec:
  serviceName: nodes
  replicas: 2
  # Drivers use a restarted front again only after their next heartbeat.
  minReadySeconds: 10
  # No node is ready before its peers run. Updates still replace one pod at a time, and wait for its readiness.
  podManagementPolicy: Parallel
  selector:
    matchLabels: { app: hearthdb, role: front }
  template:
    metadata:
      labels: { app: hearthdb, role: front }
    spec:
      automountServiceAccountToken: false
      securityContext: { runAsNonRoot: true, fsGroup: 10001, fsGroupChangePolicy: OnRootMismatch }
      topologySpreadConstraints:
        - maxSkew: 1
          topologyKey: topology.kubernetes.io/zone
          whenUnsatisfiable: DoNotSchedule
          labelSelector:
            matchLabels: { app: hearthdb, role: front }
      containers:
        - name: hearthdb
          image: hearthdb
          args:
            - front
            - --config=/etc/hearthdb/hearthdb.toml
            - --name=$(POD_NAME)
            - --data-dir=/var/lib/hearthdb/data
            - --metrics-listen=0.0.0.0:7101
            - --listen=0.0.0.0:27017
            - --region=us-east
            - --threads=2
          env:
            - name: POD_NAME
              valueFrom: { fieldRef: { fieldPath: metadata.name } }
          ports:
            - { name: metrics, containerPort: 7101 }
          readinessProbe:
            httpGet: { path: /ready, port: metrics, scheme: HTTPS }
            periodSeconds: 2
            timeoutSeconds: 5
          resources:
            requests: { cpu: "2", memory: 2Gi }
            limits: { memory: 2Gi }
          securityContext: { allowPrivilegeEscalation: false, readOnlyRootFilesystem: true }
          volumeMounts:
            - { name: config, mountPath: /etc/hearthdb, readOnly: true }
            - { name: data, mountPath: /var/lib/hearthdb }
      volumes:
        - name: config
          projected:
            defaultMode: 0440
            sources:
              - configMap: { name: hearthdb }
              - secret: { name: hearthdb }
        - name: data
          emptyDir: {}
---
apiVersion: policy/v1
kind: PodDisruptionBudget
metadata:
  name: front
spec:
  maxUnavailable: 1
  selector:
    matchLabels: { app: hearthdb, role: front }
