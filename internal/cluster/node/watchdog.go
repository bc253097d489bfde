package node

func init() {
	register(service{
		open: func(m *member) error {
			m.steward.Watch = m.control.Watch
			return nil
		},
		run: func(m *member) { m.control.HandOverIfStalled(m.store.HandOverMeta) },
	})
}
