package replica

import "github.com/ebbkv/ebb/internal/storage/mvcc"

func (mt *Maintenance) maySurvey() bool { return mt.r.applied.Unsurveyed }

// surveyDue waits for deletions that would take a sixteenth of a page's work. The first reader after a change of leader
// may have to step over that many.
func (mt *Maintenance) surveyDue() bool {
	return mt.r.Changes.indexed() && mt.surveyor.Due(max(mt.r.env.PageLimits.Work/16, 1))
}

// noteDeletion has the dead spans found that a user's deletions leave.
func (mt *Maintenance) noteDeletion(key []byte) {
	if mt.surveyor.Note(key); !mt.r.applied.Unsurveyed && mt.surveyDue() {
		mt.r.applied.Unsurveyed = true
		mt.check()
	}
}

// surveyTask finds runs of deleted keys, so that scans can skip them.
type surveyTask struct{}

func (surveyTask) due(r *Replica) bool { return r.Maintenance.maySurvey() }

func (surveyTask) begin(r *Replica) taskStep {
	if !r.Maintenance.surveyDue() { // a crash or a split has lost the surveyor
		r.Maintenance.surveyor.Everything()
	}
	return &surveyStep{r.Maintenance.surveyor.Begin()}
}

type surveyStep struct{ survey mvcc.Survey }

func (s *surveyStep) run(c *MaintenanceStep, budget int) error {
	return c.reader.Survey(&s.survey, budget)
}

func (s *surveyStep) end(c *MaintenanceStep) {
	r := c.r
	r.Maintenance.surveyor.End(s.survey)
	r.applied.Unsurveyed = r.Maintenance.surveyDue()
	r.saveApplied(r.env.Batch)
}
