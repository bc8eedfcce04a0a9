package redact

import "testing"

func TestMaskURLs(t *testing.T) {
	for text, expected := range map[string]string{
		`GET http://token@host/ready: refused`:             `GET http://xxxxx@host/ready: refused`,
		`GET https://host/ready?key=a&b=c: refused`:        `GET https://host/ready?xxxxx: refused`,
		`URL "htp://user:a b/\"c@d@host" of "@alias"`:      `URL "htp://xxxxx@host" of "@alias"`,
		`URL "http://user:a?b@host/?c" is invalid`:         `URL "http://xxxxx" is invalid`,
		`GET http://host/?key=a@b failed`:                  `GET http://xxxxx failed`,
		`address "user:a b@host:80" is invalid`:            `address "xxxxx@host:80" is invalid`,
		`user:a@host?next=http://b`:                        `xxxxx@host?xxxxx`,
		`file:3: group "g": "@pages" of a@b`:               `file:3: group "g": "@pages" of a@b`,
		`spiffe://domain/svc/web is not @pages, is it? No`: `spiffe://domain/svc/web is not @pages, is it? No`,
	} {
		if actual := MaskURLs(text); actual != expected {
			t.Errorf("MaskURLs(%s) is %s, expected %s", text, actual, expected)
		}
	}
}
