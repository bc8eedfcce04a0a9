package revocation

var VerifyPublication = verifyPublication

func (t *Tracker) GetMinListIndex() int64 { return t.getMinListIndex() }

func (t *Tracker) ObserveFetch(list *List, done func(error)) {
	t.observeFetch(t.env.Lifetime, list, func(_ *List, err error) { done(err) })
}
