# Starts a new cluster on the nodes of ../nodes.yaml. Create it once, by hand, and not when you restore from a backup.
# It is kept out of the folder that every deploy applies.
apiVersion: batch/v1
kind: Job
metadata:
  name: ebb-init
spec:
  backoffLimit: 10
  ttlSecondsAfterFinished: 300
  template:
    spec:
      restartPolicy: Never
      automountServiceAccountToken: false
      enableServiceLinks: false
      securityContext:
        runAsNonRoot: true
        runAsUser: 65532
        runAsGroup: 65532
        fsGroup: 65532
        seccompProfile: {type: RuntimeDefault}
      containers:
        - name: init
          image: ebb:0.7.0
          args:
            - init
            - --if-needed
            # As many as the StatefulSet has replicas.
            - --nodes=3
            # The service lists only pods that have been scheduled. Naming three makes the job wait for them all.
            - --endpoints=ebb-0.ebb:7100,ebb-1.ebb:7100,ebb-2.ebb:7100
            - --ca=/etc/ebb/root/ca.crt
            - --token-file=/etc/ebb/root/root.token
          resources:
            requests: {cpu: 100m, memory: 128Mi}
            limits: {memory: 128Mi}
          securityContext:
            allowPrivilegeEscalation: false
            readOnlyRootFilesystem: true
            capabilities: {drop: [ALL]}
          volumeMounts:
            - {name: root, mountPath: /etc/ebb/root, readOnly: true}
      volumes:
        - name: root
          secret: {secretName: ebb-root, defaultMode: 0440}
