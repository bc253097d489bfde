# Starts a cluster on the nodes of nodes.yaml. If they have one already, it changes nothing and succeeds.
# Leave it out when you restore from a backup.
apiVersion: batch/v1
kind: Job
metadata:
  name: ebb-init
spec:
  backoffLimit: 10
  # A job cannot be edited, so it is removed in time for the next deploy.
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
          image: ebb:0.4.0
          args:
            - init
            - --if-needed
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
