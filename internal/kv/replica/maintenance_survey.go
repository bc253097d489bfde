package replica

import "github.com/ebbkv/ebb/internal/storage/mvcc"

func (r *Replica) maySurvey() bool { return r.applied.Unsurveyed }

// surveyDue waits for deletions that would take a sixteenth of a page's work. The first reader after a change of leader
// may have to step over that many.
func (r *Replica) surveyDue() bool {
	return r.indexed() && r.maintenance.surveyor.Due(max(r.env.PageLimits.Work/16, 1))
}

// noteDeletion has the dead spans found that a user's deletions leave.
func (r *Replica) noteDeletion(key []byte) {
	if r.maintenance.surveyor.Note(key); !r.applied.Unsurveyed && r.surveyDue() {
		r.applied.Unsurveyed = true
		r.checkMaintenance()
	}
}

// surveyTask finds runs of deleted keys, so that scans can skip them.
type surveyTask struct{}

func (surveyTask) due(r *Replica) bool { return r.maySurvey() }

func (surveyTask) begin(r *Replica) taskStep {
	if !r.surveyDue() { // a crash or a split has lost the surveyor
		r.maintenance.surveyor.Everything()
	}
	return &surveyStep{r.maintenance.surveyor.Begin()}
}

type surveyStep struct{ survey mvcc.Survey }

func (s *surveyStep) run(c *MaintenanceStep, budget int) error {
	return c.reader.Survey(&s.survey, budget)
}

func (s *surveyStep) end(c *MaintenanceStep) {
	r := c.r
	r.maintenance.surveyor.End(s.survey)
	r.applied.Unsurveyed = r.surveyDue()
	r.saveApplied(r.env.Batch)
}
