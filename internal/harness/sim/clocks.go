package sim

import "time"

// stepClock is the operator's `ebb clock step`.
func (c *cluster) stepClock(by time.Duration) error {
	ctx, cancel := c.admin.context()
	defer cancel()
	_, err := c.admin.client.StepClock(ctx, by)
	c.logf("sim", "the operator steps cluster time by %v: %v", by, err)
	return err
}
