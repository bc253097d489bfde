# Three Ebb nodes, one in each zone. They wait for once/init.yaml, or for a restore.
# docs/containers.md has the secrets to make first, and says how far this file has been tested.

# Gives each pod a name, and lists all their addresses under the name "ebb".
apiVersion: v1
kind: Service
metadata:
  name: ebb
spec:
  clusterIP: None
  # A node is ready only after `ebb init`, which has to find it first.
  publishNotReadyAddresses: true
  selector: {app.kubernetes.io/name: ebb}
  ports:
    - {name: ebb, port: 7100}
---
# Leads only to nodes that are ready. It is for HTTP, etcd's clients and the console.
apiVersion: v1
kind: Service
metadata:
  name: ebb-ready
spec:
  selector: {app.kubernetes.io/name: ebb}
  ports:
    - {name: ebb, port: 7100}
---
apiVersion: policy/v1
kind: PodDisruptionBudget
metadata:
  name: ebb
spec:
  maxUnavailable: 1
  selector:
    matchLabels: {app.kubernetes.io/name: ebb}
---
apiVersion: apps/v1
kind: StatefulSet
metadata:
  name: ebb
spec:
  serviceName: ebb
  replicas: 3
  # By default a pod starts only when the one before is ready, and none is ready until all three have started.
  podManagementPolicy: Parallel
  # A rolling update goes by readiness alone, and would not wait for the cluster's other problems.
  # To apply a change, delete one pod at a time, each once `ebb status --check` passes.
  updateStrategy: {type: OnDelete}
  selector:
    matchLabels: {app.kubernetes.io/name: ebb}
  template:
    metadata:
      labels: {app.kubernetes.io/name: ebb}
    spec:
      # On SIGTERM a node hands over its leaderships and then flushes.
      terminationGracePeriodSeconds: 60
      automountServiceAccountToken: false
      enableServiceLinks: false
      securityContext:
        runAsNonRoot: true
        runAsUser: 65532
        runAsGroup: 65532
        fsGroup: 65532
        fsGroupChangePolicy: OnRootMismatch
        seccompProfile: {type: RuntimeDefault}
      topologySpreadConstraints:
        - topologyKey: topology.kubernetes.io/zone
          maxSkew: 1
          whenUnsatisfiable: DoNotSchedule
          labelSelector:
            matchLabels: {app.kubernetes.io/name: ebb}
      affinity:
        podAntiAffinity:
          requiredDuringSchedulingIgnoredDuringExecution:
            - topologyKey: kubernetes.io/hostname
              labelSelector:
                matchLabels: {app.kubernetes.io/name: ebb}
      containers:
        - name: ebb
          image: ebb:0.7.0
          args:
            - node
            - --data=/var/lib/ebb/data
            - --listen=:7100
            - --advertise=$(POD).ebb.$(NAMESPACE).svc:7100
            - --join=ebb.$(NAMESPACE).svc:7100
            - --zone=$(ZONE)
            - --certs=/etc/ebb/node
            - --memory=3GiB
            # Anyone may write to the volume itself, which a node refuses. It makes this private folder inside.
            - --run-dir=/run/ebb/records
            # For a shared volume, mount it in every pod, name it in the secret, and create the file .ebb-backups in it.
            # To do without backups, delete this flag and BACKUP_ROOT below.
            - --backup-root=$(BACKUP_ROOT)
            - --json
          env:
            - name: POD
              valueFrom: {fieldRef: {fieldPath: metadata.name}}
            - name: NAMESPACE
              valueFrom: {fieldRef: {fieldPath: metadata.namespace}}
            # Kubernetes 1.35 and later copy this label from the machine to the pod.
            - name: ZONE
              valueFrom: {fieldRef: {fieldPath: "metadata.labels['topology.kubernetes.io/zone']"}}
            - name: BACKUP_ROOT
              valueFrom: {secretKeyRef: {name: ebb-backup, key: root}}
            - name: EBB_S3_ACCESS_KEY_ID
              valueFrom: {secretKeyRef: {name: ebb-backup, key: access-key-id, optional: true}}
            - name: EBB_S3_SECRET_ACCESS_KEY
              valueFrom: {secretKeyRef: {name: ebb-backup, key: secret-access-key, optional: true}}
          ports:
            - {name: ebb, containerPort: 7100}
          # Both pages answer without TLS or a login. /healthz passes before `ebb init`, and /readyz after it.
          startupProbe:
            httpGet: {path: /healthz, port: ebb}
            periodSeconds: 2
            timeoutSeconds: 2
            failureThreshold: 300
          livenessProbe:
            httpGet: {path: /healthz, port: ebb}
            periodSeconds: 10
            timeoutSeconds: 5
            failureThreshold: 6
          readinessProbe:
            # So the disruption budget lets a drain stop the next node only once this one has caught up.
            httpGet: {path: "/readyz?caught-up", port: ebb}
            periodSeconds: 2
            timeoutSeconds: 2
          # The limit leaves room above --memory, which is not a hard bound. A CPU limit would pause the node.
          resources:
            requests: {cpu: "2", memory: 4Gi}
            limits: {memory: 4Gi}
          securityContext:
            allowPrivilegeEscalation: false
            readOnlyRootFilesystem: true
            capabilities: {drop: [ALL]}
          volumeMounts:
            - {name: data, mountPath: /var/lib/ebb}
            - {name: run, mountPath: /run/ebb}
            - {name: certs, mountPath: /etc/ebb/node, readOnly: true}
      volumes:
        # It outlasts a container, so a node that crashes finds its run record, and rejoins even while another is down.
        - name: run
          emptyDir: {medium: Memory}
        - name: certs
          secret: {secretName: ebb-node, defaultMode: 0440}
  volumeClaimTemplates:
    - metadata:
        name: data
      spec:
        accessModes: [ReadWriteOnce]
        resources:
          requests: {storage: 100Gi}
